# N40: One site showed an object that the other then lacked

Fixed.

While a put was being committed, a read at its twin found the object, and a later read at its home did not. `TestR25_TheTwinShowsAVersionOnlyOnceItsHomeDoes` failed in 7 of 120 runs.
The first guess was that the test looked too early. Making it wait for the decision changed nothing.

The twin waits for the home before it shows such a version, unless the home is away. It took the home for away whenever its own last call there was old, as just after a start.
It now calls the home before it concludes that. None of 160 runs failed. While a site is away, a read of an object whose commit is in doubt takes 1.25 s longer.
