# A repair stopped at a file that could not be read

**Found by** an independent model tester of films and their sale.

**How it showed.** With one pack on a bad sector, publishing again exited with 3 and mended nothing. Such a part could be neither joined nor made again.

**Cause.** Only a missing or wrong file counted as damage.

**Fix.** So does one that cannot be read, in a show, a draft or a part.

**Test.** `RepairTest.aPackThatCannotBeReadIsMended`.
