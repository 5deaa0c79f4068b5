/** What the control log knows of which shows sites should hold: orders, and popularity. */
@NullMarked
package com.lumendome.state.placement;

import org.jspecify.annotations.NullMarked;
