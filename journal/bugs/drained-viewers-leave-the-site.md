# A graceful restart of one machine sends some viewers to another site

**Found by** [new draws of chance](../one-way-to-measure.md) in the simulator. The test had passed by the luck of its seed: at commit `06140673`, 4 of seeds 5 to 12 fail it.

**How it shows.** A full site of 80 has two machines, and one drains. The other refuses a few of its viewers, who then play at the neighboring site. Nobody stalls, and no promise breaks.

**Cause.** Not traced. The likely one is that the sibling still counts a place at the draining machine for a viewer who has already moved.

**Fixed** by [fixed shares](../fixed-shares.md): a machine takes whom its sibling had without counting that sibling's places. A few still left then, for another reason. They had been refused as newcomers by the other machine, and a player avoided such a site for 5 s. It now forgets a refusal once it is served.

**Test.** `MachinesStoriesTest.soDoThoseOfAMachineThatIsRestartedGracefully` plays ten seeds.
