"""What all networks share: their default schedule, their step sizes and their merge rule."""
