/** Orders to warm in the form that logs of format 1 hold. */
@NullMarked
package com.lumendome.state.placement.upgrade;

import org.jspecify.annotations.NullMarked;
