# A `chmod` of the shows folder stops the sale of a show that lacks one pack

**Found by** an independent model tester of the fixes to films, traces and warming.

**How it showed.** A show on sale lost one pack of sharp tiles, and was still sold. After a `chmod -R u+r` of the shows folder, which changed no mode, its sales got 503.

**Cause,** by reading. `FolderStorage.arrival` is the ctime of the manifest, which `chmod`, `chown` and a backup by hard links all change. `WholeCopies` then takes the copy for a new one, and asks for every file.

**Open.**
