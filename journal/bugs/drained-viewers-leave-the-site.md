# A graceful restart of one machine sends some viewers to another site (open)

**Found by** [new draws of chance](../one-way-to-measure.md) in the simulator. The test had passed by the luck of its seed: at commit `06140673`, 4 of seeds 5 to 12 fail it.

**How it shows.** A full site of 80 has two machines, and one drains. The other refuses a few of its viewers, who then play at the neighboring site. Nobody stalls, and no promise breaks.

**Cause.** Not traced. The likely one is that the sibling still counts a place at the draining machine for a viewer who has already moved.

**Test.** `MachinesStoriesTest.soDoThoseOfAMachineThatIsRestartedGracefully` plays ten seeds, and is marked as a known bug.
