"""Tests of the judge: python3 -m unittest discover -s checker/tests -t ."""
