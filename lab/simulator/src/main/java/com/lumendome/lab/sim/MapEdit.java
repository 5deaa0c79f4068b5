package com.lumendome.lab.sim;

import com.lumendome.config.SiteMachines;

/**
 * From a time on, one machine runs on another map of its site.
 *
 * @param linkShare of the scenario's link, which stays what the site really has
 */
public record MapEdit(
    String machine, long atUs, SiteMachines machines, double linkShare, int capacity) {}
