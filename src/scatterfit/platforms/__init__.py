"""Where runs execute: on AWS or on the local emulator."""
