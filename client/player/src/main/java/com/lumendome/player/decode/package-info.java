/** Puts a view's many tiles through a device's few decoders. */
@NullMarked
package com.lumendome.player.decode;

import org.jspecify.annotations.NullMarked;
