"""The clients. Each is a function that does one round of its work, and returns the seconds to wait before the next.

Most only make requests, which the judge weighs afterwards. A solo client owns its source or its setting, so it knows
the right answer at once, and records its verdict with Run.demand.
"""
