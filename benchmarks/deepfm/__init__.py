"""The speed and the quality of type `deepfm`."""
