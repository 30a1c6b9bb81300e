"""Judges a record by the brief and the manual alone.

history.py indexes the record. Each other file holds the checks of one topic, and verdict.py runs them all.
A check takes the History, and calls its `violation` for each broken promise. No kind of violation can be switched off.
"""
