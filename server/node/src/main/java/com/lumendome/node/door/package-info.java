/** Joins the fleet's router to a running node. */
@NullMarked
package com.lumendome.node.door;

import org.jspecify.annotations.NullMarked;
