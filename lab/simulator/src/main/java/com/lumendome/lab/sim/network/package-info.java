/** Links and connections in virtual time. */
@NullMarked
package com.lumendome.lab.sim.network;

import org.jspecify.annotations.NullMarked;
