"""Aimed steps on a quiet cluster, for the promises that random faults do not reach: python3 -m checker.aimed [STEP...]

They need root, and network and mount namespaces of their own. Each step has a cluster of its own, and an empty folder
as its working directory.
"""
