# A site's machines together passed its `capacity` and `max_guests`

**Found by** an independent model tester of sites of several machines.

**How it showed.** A site of three machines with a capacity of 20 held 48 viewers. Each machine also took the whole `max_guests`.

**Cause.** Steering evened the machines out by making viewers guests of a sibling. Guests count against no capacity, so each move freed a place.

**Fix.** A sibling's viewer is admitted as a resident, and does not count as a guest. `max_guests` is divided among the machines. A site with `max_guests: 0` now evens its machines out too.

**Rejected.** Making the sibling the viewer's home in steering too. A move home names no address, so the player would dial its first machine, where no place is kept. To count all guests against `capacity` would shut residents out.

**Cost.** A dead machine's guest places go unused.

**Test.** `SiblingsViewersTest` and `SiblingsSteeringTest`.
