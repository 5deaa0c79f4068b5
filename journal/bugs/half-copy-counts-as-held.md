# Half a copy of a show was listed and sold

**Found by** an independent model tester of films and their sale.

**How it showed.** A show's folder was copied to a second origin, and the copy broke off. `shows` said that both origins held it. The second sold it, and the picture stopped in the middle.

**Cause.** An origin looked for every file only of a show that was not on sale yet.

**Fix.** Each origin checks each folder once, and notes that under its data folder with the time at which the manifest arrived, so that a folder which is copied in again is checked again. A file that exists may still be unfinished. So the catalog must decode, and sizes are compared with the index for empty files and for the 64 segments that were written last.

**Not chosen.** Checking at every start, or reading every index: a large catalogue has millions of files.

**Cost.** At its first start after the upgrade, an origin looks at every file, and neither lists nor sells a show until that show's check has ended. Buckets are not checked, since an upload writes the manifest last.

**Test.** `HeldCopiesTest.aCopyThatBrokeOffIsNotHeldThoughTheShowIsOnSale` and `aCopyIsCheckedOnceUnlessItIsCopiedInAgain`.
