"""The recorded check: an outside test of Lockvault's promises. checker/README.md says how to run it.

It uses only the command line. Its parts, of which each imports only those above it:

    rig       runs commands, and writes each request and its answer to the record
    clients   the load
    faults    what strikes the cluster meanwhile
    judge     reads the record afterwards, and names each broken promise
    load, last_look, __main__    one run, from `dev up` to the verdict

`aimed` is a separate program, for the promises that random faults do not reach.
Labels such as B1 and M65 are those of journal/promises-0.4.0.md.
"""
