# A delete takes another viewer whose name looks the same

**Found by** an independent model tester of the trace stores.

**How it showed.** Deleting a name with U+FA19 also erased and banned the viewer with U+795E.

**Cause.** A delete covered both Unicode normal forms, as a help with keyboards, while tickets and exports keep such names apart.

**Fix.** A delete covers the exact name, in traces and in viewing records. If it finds nothing there and another form has chunks, the command names that form and exits with 3.

**Other ways and wrong guesses.** Falling back to another form when the exact name has no chunks would take the other viewer at the first repeat.

**Cost.** An operator whose keyboard composes a name in another way must repeat the delete with the name that is printed.

**Test.** `TraceStoresIT.aDeleteSaysHowMuchWentAndTakesATitleAndNoLookalikeOfAName` and `DeletedViewersTest`.
