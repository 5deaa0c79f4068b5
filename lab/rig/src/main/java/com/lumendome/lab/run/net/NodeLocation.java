package com.lumendome.lab.run.net;

import com.lumendome.config.Address;

/**
 * Where one node is. Only a site uses the last two.
 *
 * @param viewers what viewers dial, in front of the shaper
 * @param viewersListen what the edge binds for them
 */
public record NodeLocation(
    Address cluster, Address clusterListen, Address viewers, Address viewersListen) {
  NodeLocation(Address cluster, Address viewers, Address viewersListen) {
    this(cluster, cluster, viewers, viewersListen);
  }

  /** The address of one host in the /16 network that starts with {@code prefix}. */
  static String host(String prefix, int number) {
    return prefix + "." + number / 250 + "." + (number % 250 + 1);
  }
}
