/** Virtual time, and the chances that a message meets. */
@NullMarked
package com.lumendome.lab.sim.engine;

import org.jspecify.annotations.NullMarked;
