"""Raw streams of impressions, clicks and conversions, with duplicates and late records."""
