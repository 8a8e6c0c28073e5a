# Training conversions on open rows
