"""Runs commands against a development cluster, and records them."""
