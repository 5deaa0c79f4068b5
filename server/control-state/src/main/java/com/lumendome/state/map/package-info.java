/** How the cluster's map, its origins and sites, gets from the control log to every node. */
@NullMarked
package com.lumendome.state.map;

import org.jspecify.annotations.NullMarked;
