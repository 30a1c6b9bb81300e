# A18: A title line was invited as a machine

Fixed. `--names` refuses a first name with a space in it, unless it is in double quotes.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** A list that began with `Tibafo report` made a token for a machine of that name.

**Cause.** Only known headings were refused, and names may have spaces.

**Test.** `TestATitleLineIsNotAMachine`.

**Cost.** A list that starts with such a name needs quotes around it, and the error says so. A title of one word cannot be told from a name.
