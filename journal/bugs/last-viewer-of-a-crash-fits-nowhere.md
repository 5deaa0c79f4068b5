# The last viewer of a crashed machine fitted nowhere

**Found by** `RandomPlacesTest`, in three of its first 24 seeds.

**How it showed.** A full site of four machines, with two shows, lost one. One of its viewers found no place.

**Cause.** The survivors had room enough in all, but in pieces that were each smaller than that viewer's base layer.

**Fix.** At a site of three or more, a machine lets one of a lost sibling's viewers reach past its limit, up to 95% of its link.

**Cost.** Such a machine has 5 to 10% of its link left to refill buffers, where it had 10%.

**Tests.** `RandomPlacesTest`.
