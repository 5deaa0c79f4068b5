/** The state machines of members and followers. */
@NullMarked
package com.lumendome.control.replica;

import org.jspecify.annotations.NullMarked;
